# A matcher that is behind

**Question for many machines.** In virtual time, the changes below stop a slow matcher from collapsing. Do they do so in the whole lab, which needs 66 cores, and what saturates next?

**Second question.** No lab of 1,000 workers or more has been audited. At half scale, where the hosts have room, does a run that drains meet the targets?
