"""Receiving, checking and summing updates."""
