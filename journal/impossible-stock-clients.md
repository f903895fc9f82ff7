# What stock clients do by themselves
