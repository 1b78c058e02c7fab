"""Conversion of chats to token ids and training targets. It does not import PyTorch."""
