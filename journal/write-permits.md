# Write permits
