# Named tensors

A PyTorch model is a dictionary of tensors, and ours is one array of blocks. The names must survive until `model export`, perhaps years later on another machine.

| where the names live | objection |
| --- | --- |
| an option `model export --like FILE` | the operator must keep the first file |
| in every model blob | repeated per version, in a format that steps and backups share |
| in the replica's TOML file | a hand-edited `initial_weights` would have none |
| **in the `control` value, written with version 0** | bounded to 64 KiB, since that value is read often |

The order is that of the sorted names. The file's own order would depend on the writer, and a trainer has to know it.
A file with an array `weights` of exactly the model's size keeps its old meaning. bfloat16 is the upper half of a float32, so one shift replaced a dependency on `ml_dtypes`.
