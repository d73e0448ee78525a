set(test_shard_count 14)
cleat_add_test(control_test cleat_simulation)
