"""The cases and the harness of measure-interfaces.py."""
