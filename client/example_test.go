package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"ration/client"
)

func Example() {
	cluster, err := client.New(client.Config{URLs: strings.Split(os.Getenv("RATION_URL"), ","), Token: os.Getenv("RATION_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	job, err := cluster.Query(context.Background(), client.JobRequest{
		SQL:   "SELECT sex, COUNT(*) FROM visits GROUP BY sex",
		From:  client.Date(2026, 12, 1),
		To:    client.Date(2026, 12, 7),
		Error: "50",
	})
	if err != nil {
		log.Fatal(err)
	}
	for i, row := range job.Rows {
		fmt.Println(row[0], row[1], *job.Intervals[i][1])
	}
}
