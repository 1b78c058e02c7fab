"""Exported models: their GGUF form, their privacy statement and their verification."""
