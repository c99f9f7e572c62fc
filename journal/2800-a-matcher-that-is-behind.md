# A matcher that is behind

**Question for many machines.** In virtual time, the changes below stop a slow matcher from collapsing. Do they do so in the whole lab, which needs 66 cores, and what saturates next?
