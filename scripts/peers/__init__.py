"""Compares Gannet with other systems: see compare-peers.py."""
