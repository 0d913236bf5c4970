"""Fault injectors. They act on unmodified joulefed processes from outside."""
