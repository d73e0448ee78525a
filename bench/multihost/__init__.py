"""The fleet benchmark on separate machines. See bench/machines.py."""
