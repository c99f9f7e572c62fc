"""The main job: many evaluations at once, on real `clippool worker` processes, with every answer audited."""
