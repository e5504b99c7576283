"""A black-box check of the promises in docs/promises.md. It shares no code with Weir or `weir-load`."""
