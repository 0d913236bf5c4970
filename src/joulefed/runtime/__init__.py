"""Event loop, file system and process utilities. They depend on no other package."""
