"""Records what clients send and receive while nodes fail, and checks the record against each promise.

The checker (formats, evidence, versions, durability, clients, check) imports nothing from fedlap.
"""
