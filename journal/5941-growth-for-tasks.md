# Growth to 12 and 48 nodes, for tasks

**Question.** What share of linear growth do 12 and 48 nodes reach when workers run the rollouts, against goals of 0.9 and 0.75? [The last run](3070-growth-to-48-nodes.md) had only reporters.
Forty-eight nodes and their loads need about 190 cores, so one machine cannot answer.
