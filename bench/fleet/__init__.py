"""Parts of the fleet-scale benchmarks, bench/storms.py and bench/control_plane.py."""
