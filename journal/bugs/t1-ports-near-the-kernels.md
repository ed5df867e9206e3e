# T1: three more meshes would have made the tests' ports unsafe

**Found by** reading the tests for races. It was not seen to fail.

**Cause.** The tests of `crates/scree` take 12 ports for each mesh, upward from one of 20 starts. They had come to take 185 ranges, and the last start left room for 187 below the ports that the kernel deals out. Beyond that, any connection could take the port of a node that is down.

**Fix.** There are 12 starts, and room for 900.

**Test.** None of its own.

**Cost.** None.
