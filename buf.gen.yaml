version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  # Encoders without reflection, for the messages that every job passes through.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size]
    types: [ration.ledger, ration.relay]
