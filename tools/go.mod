module github.com/epochkv/epochkv/tools

go 1.26.8
