version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool
      # ResetVT lets a node decode each message from a peer into the same memory.
      - pool=github.com/epochkv/epochkv/internal/wire.PeerMessage
      - pool=github.com/epochkv/epochkv/internal/wire.Append
      - pool=github.com/epochkv/epochkv/internal/wire.AppendReply
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: paths=source_relative
