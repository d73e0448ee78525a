set(test_shard_count 8)
cleat_add_test(scenario_test cleat_simulation)
