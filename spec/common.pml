/* Definitions shared by the models. */

#include "mutations.pml"

#define BLOCK_COUNT 2
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)

/*
 * Scratch variables, valid within one d_step. A hidden variable becomes a C global, so the prefix
 * keeps the verifier's own variables from shadowing it.
 */
#define i scratch_i
#define j scratch_j
#define k scratch_k
#define mask scratch_mask
#define value scratch_value
hidden byte i, j, k, mask, value;
