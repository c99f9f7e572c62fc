"""The path of reports: batched by the reducer that receives them, then checked and stored by replicas."""
