# 2463: A node on a disk without free inodes exited at every start

**Found by** an independent model that tested the core.

**Symptom.** A running node survived a volume whose inodes another program had taken, but after a restart it exited (6 of 6 starts). Nothing was lost. 0.3.0 has it too.

**Cause.** The reserve file frees one inode, and a start creates about three files.

**Fix.** The engine keeps 16 empty files beside the reserve file, and deletes them with it. It creates them only while inodes are not short. A node that has started with them once does not take
them back until then, so they stay free unless another program takes them too.

**Test.** storage `TestOpenFreesInodesOnAFullDisk`. The finder's script passes on a `tmpfs` with three starts in a row.
