"""The native protocol: connections, routes and retries. docs/internals/python-client.md describes the parts."""
