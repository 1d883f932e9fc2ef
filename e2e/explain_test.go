package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/node"
)

func TestExplainAgreesWithSubscriptionsOnGeneratedQueries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g, cluster := sqlgen.New(seed), startDatabase(t, local.Config{Nodes: 1})
			pgtest.Exec(t, cluster.DB, strings.Join(g.Schema(), ";"))
			startNodes(t, cluster)
			for range 8 {
				var claims map[string]any
				check(t, json.Unmarshal([]byte(g.User().Claims), &claims))
				token := sign(t, cluster.JWTSecret, claims)
				c := connect(t, client.Config{URLs: cluster.URLs(), Token: token})
				for range 25 {
					compareExplanation(t, cluster.Nodes[0].Admin, token, c, g.Query())
				}
			}
		})
	}
}

func compareExplanation(t *testing.T, admin, token string, c *client.Client, generated sqlgen.Query) {
	query := client.Query{SQL: generated.SQL}
	for _, param := range generated.Params {
		query.Params = append(query.Params, client.Null)
		if param != nil {
			query.Params[len(query.Params)-1] = client.Text(*param)
		}
	}
	subscription := c.Subscribe(query)
	testkit.Eventually(t, "a first result", func() bool { return subscription.Result().State != client.Loading })
	result := subscription.Result()

	body, err := json.Marshal(node.ExplainRequest{Token: token, SQL: generated.SQL, Params: generated.Params})
	check(t, err)
	response, err := http.Post(admin+"/explain", "application/json", bytes.NewReader(body))
	check(t, err)
	defer response.Body.Close()
	var got struct {
		Code string
		Live struct {
			Rows       int
			Subscribed bool
		}
	}
	check(t, json.NewDecoder(response.Body).Decode(&got))
	if got.Code != codeOf(result.Err) || got.Live.Rows != len(result.Rows) || got.Live.Subscribed != (result.Err == nil) {
		t.Errorf("%s\nwas explained as %+v, and has %d rows and the error %v", generated.SQL, got, len(result.Rows), result.Err)
	}
}
