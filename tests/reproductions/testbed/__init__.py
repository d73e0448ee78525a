"""Clusters, clients and faults for the tests that run in `testbed.sandbox`."""
