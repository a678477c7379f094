# N6653: input that waited for a slow source was written straight to the device

State: fixed

**Found by** reading, after a run of `bench --profile stragglers` at 2M events/s in which lanes fell 4 s behind late in a cut-off, on cores that were not full.

**Cause.** Spills are meant to stay in the system's cache. But any write of 128 KiB or more bypasses it, which suits logs and checkpoints, and a busy range's batches have been spilled whole since they became that large.
Past 224 MB a copy's files were also flushed every 8 MiB. So both twins wrote the stall to the disk that the logs need, and read it back from there: by arithmetic 330 MB/s, beside the logs' 180. That machine's disk had given about 450.

**Fix.** `Disk.openScratch` gives a file that is neither written directly nor flushed. The two sizes of spill files, which were there to avoid the flush, are gone.

**Test.** `FileDiskTest` reads such a file back. No test shows which way its bytes went, and the gain was not measured by itself.

**Cost.** A spill that outgrows the cache, or lasts over the kernel's 30 s, is written when the kernel chooses, perhaps in bursts.
