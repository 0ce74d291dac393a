# The main job on 400 servers, with stand-ins and hand-overs

## The question

On 48 servers, 94% of the attempts complete beside two slow machines. But the chance that some replica set is late grows with the cluster, and so do the coordinator's work and the tail of every phase.
Only the full size shows those. **On 400 servers at 300,000 and 500,000 transfers a second, do 90% of the attempts complete, within a second, without a failed transfer, and where does the time go?**
